<domain type="kvm">
  <name>vm-1</name>
  <memory unit="GiB">2</memory>
  <vcpu>2</vcpu>
  <os>
    <type arch="x86_64" machine="q35">hvm</type>
  </os>
  <features>
    <acpi/>
  </features>
  <devices>
    <disk type="network" device="disk">
      <driver name="qemu" type="raw" cache="none" discard="unmap" error_policy="stop"/>
      <source protocol="nbd" name="vm-1">
        <host transport="unix" socket="/run/tervol/nbd.sock"/>
      </source>
      <target dev="vda" bus="virtio"/>
    </disk>
    <serial type="pty"/>
  </devices>
  <seclabel type="static" model="dac" relabel="yes">
    <label>vm-1:vm-1</label>
  </seclabel>
</domain>
