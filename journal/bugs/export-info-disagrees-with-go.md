# `NBD_OPT_INFO` disagreed with `NBD_OPT_GO`

**Found by** a model tester.

**Symptom.** `NBD_OPT_INFO` reported `db+read-only` as writable, and `db+5` and `db+force` as unknown.

**Cause.** The two options parsed the name's suffix separately.

**Fix.** They share one function. A volume's name with IDs stays unknown to `NBD_OPT_INFO`, because only an attachment can check those.

**Cost.** None is known; nothing was measured.

**Test.** `report_same_export_for_info_and_go`.
