//! Sending and delivery of messages, and the rules and partitions that interfere with them.

use std::time::Duration;

use tervol_protocol::{NetworkOutput, NodeId, ShardIndex};

use super::{Event, Input, Simulation};
use crate::cpu_costs::compute_message_cost;
use crate::{Address, Envelope, LinkFault, MessageFaults, Violation};

pub(super) type MessagePredicate = Box<dyn FnMut(&Envelope) -> bool>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RuleAction {
    Drop,
    /// Keeps the message until it is released.
    Hold,
    /// Delivers the message, and keeps a duplicate until it is released.
    Copy,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RuleId(usize);

pub(super) struct Rule {
    action: RuleAction,
    /// `None` once the rule is disabled.
    predicate: Option<MessagePredicate>,
    held: Vec<Envelope>,
}

impl Simulation {
    /// Applies `action` to each message that is sent from now on and matches `predicate`. Earlier rules take precedence.
    pub fn add_rule(&mut self, action: RuleAction, predicate: impl FnMut(&Envelope) -> bool + 'static) -> RuleId {
        self.rules.push(Rule { action, predicate: Some(Box::new(predicate)), held: Vec::new() });
        RuleId(self.rules.len() - 1)
    }

    /// The rule matches no further message, but keeps those that it holds.
    pub fn disable_rule(&mut self, rule: RuleId) {
        self.rules[rule.0].predicate = None;
    }

    pub fn get_held_messages(&self, rule: RuleId) -> &[Envelope] {
        &self.rules[rule.0].held
    }

    pub fn take_held_messages(&mut self, rule: RuleId) -> Vec<Envelope> {
        std::mem::take(&mut self.rules[rule.0].held)
    }

    /// Disables the rule and delivers its messages in order.
    pub fn release_messages(&mut self, rule: RuleId) {
        self.disable_rule(rule);
        self.take_held_messages(rule).into_iter().for_each(|envelope| self.deliver_message(envelope));
    }

    /// Queues `envelope` at its destination at once, regardless of rules and partitions.
    pub fn deliver_message(&mut self, envelope: Envelope) {
        let Envelope { source, destination, .. } = envelope;
        if self.is_running(destination) {
            trace!(self, "receive {envelope}");
            self.observe_delivery(&envelope);
            let gateway_shard = (destination != Address::Controller).then_some(envelope.gateway_shard);
            if self.config.has_cpu_costs && matches!(destination, Address::Server(_)) {
                let start_time = self.now.max(self.get_process(destination).idle_time);
                self.get_process(destination).idle_time = start_time + compute_message_cost(&envelope.message);
            }
            self.get_process(destination).inputs.push_back(Input::Message(source, (gateway_shard, envelope.message)));
            return self.schedule_batch(destination);
        }
        let now = self.now;
        let retry_interval = self.config.failure_timeout / 10;
        let process = self.get_process(destination);
        if process.is_refusing && process.refusal_times.get(&source).is_none_or(|time| now - *time >= retry_interval) {
            process.refusal_times.insert(source, now);
            self.schedule_disconnect(source, destination);
        }
    }

    /// Runs until a node sends a message that matches `predicate`, and returns it before it is delivered.
    pub fn run_until_message(
        &mut self,
        timeout: Duration,
        predicate: impl FnMut(&Envelope) -> bool + 'static,
    ) -> Result<Option<Envelope>, Violation> {
        self.watch = Some((Box::new(predicate), None));
        self.run_until(timeout, |simulation| matches!(simulation.watch, Some((_, Some(_)))))?;
        Ok(self.watch.take().and_then(|(_, envelope)| envelope))
    }

    /// Like [`Self::run_until_message`], but a timeout is a violation.
    pub fn wait_for_message(
        &mut self,
        timeout: Duration,
        predicate: impl FnMut(&Envelope) -> bool + 'static,
    ) -> Result<Envelope, Violation> {
        let envelope = self.run_until_message(timeout, predicate)?;
        envelope.ok_or_else(|| Violation::Timeout {
            condition: "a message matches".into(),
            timeout,
            state: self.describe_state(),
        })
    }

    pub fn set_message_faults(&mut self, faults: MessageFaults) {
        trace!(self, "FAULT {faults:?}");
        self.network.message_faults = faults;
    }

    /// Cuts one direction, including the messages in flight. Each call needs its own [`Self::restore_link`].
    pub fn cut_link(&mut self, source: Address, destination: Address, fault: LinkFault) {
        trace!(self, "FAULT cut {source} -> {destination} {fault:?}");
        self.network.add_link_fault(source, destination, fault);
    }

    pub fn restore_link(&mut self, source: Address, destination: Address) {
        trace!(self, "FAULT restore {source} -> {destination}");
        self.network
            .remove_link_fault(source, destination)
            .into_iter()
            .for_each(|envelope| self.deliver_message(envelope));
    }

    /// Drops all messages to and from `address`.
    pub fn isolate_node(&mut self, address: Address) {
        for peer in self.list_addresses().into_iter().filter(|peer| *peer != address) {
            self.cut_link(address, peer, LinkFault::Drop);
            self.cut_link(peer, address, LinkFault::Drop);
        }
    }

    /// Undoes [`Self::isolate_node`].
    pub fn reconnect_node(&mut self, address: Address) {
        for peer in self.list_addresses().into_iter().filter(|peer| *peer != address) {
            self.restore_link(address, peer);
            self.restore_link(peer, address);
        }
    }

    /// Loses the messages in flight between two nodes, and tells both.
    pub fn reset_connection(&mut self, first: Address, second: Address) {
        trace!(self, "FAULT reset {first} <-> {second}");
        for (source, destination) in [(first, second), (second, first)] {
            self.network.discard_in_flight(self.now, source, destination);
            self.schedule_disconnect(destination, source);
        }
    }

    /// Ends all partitions, message faults and rules, and delivers everything that they held.
    pub fn heal_network(&mut self) {
        trace!(self, "FAULT heal the network");
        self.network.clear_faults().into_iter().for_each(|envelope| self.deliver_message(envelope));
        (0..self.rules.len()).for_each(|index| self.release_messages(RuleId(index)));
    }

    pub fn is_running(&self, address: Address) -> bool {
        match address {
            Address::Server(server) => self.servers[server].core.is_some(),
            Address::Gateway(gateway) => !self.gateways[gateway].shards.is_empty(),
            Address::Controller => true,
        }
    }

    pub(super) fn send_outputs(&mut self, source: Address, outputs: Vec<NetworkOutput>) {
        self.send_shard_outputs(source, ShardIndex::default(), outputs);
    }

    /// `source_shard` applies only to a gateway.
    pub(super) fn send_shard_outputs(
        &mut self,
        source: Address,
        source_shard: ShardIndex,
        outputs: Vec<NetworkOutput>,
    ) {
        for output in outputs {
            match output {
                NetworkOutput::Send { destination, lane, message } => {
                    let gateway_shard =
                        if let NodeId::GatewayShard(shard) = destination { shard.shard_index } else { source_shard };
                    let destination = self.find_address(destination);
                    if gateway_shard.get_index() < self.config.gateway_shard_count {
                        self.send_message(Envelope { source, destination, gateway_shard, lane, message });
                    }
                }
                NetworkOutput::Discard { destination, volume_id } => {
                    let destination = self.find_address(destination);
                    if let Some(fabric) = &mut self.network.fabric {
                        fabric.discard_unsent(source, destination, Some(volume_id));
                    }
                }
                _ => {}
            }
        }
    }

    fn send_message(&mut self, envelope: Envelope) {
        self.observe_message(&envelope);
        if let Some((predicate, matched @ None)) = &mut self.watch
            && predicate(&envelope)
        {
            *matched = Some(envelope.clone());
        }
        for rule in &mut self.rules {
            if rule.predicate.as_mut().is_some_and(|predicate| predicate(&envelope)) {
                trace!(self, "{:?} {envelope}", rule.action);
                match rule.action {
                    RuleAction::Drop => return,
                    RuleAction::Hold => return rule.held.push(envelope),
                    RuleAction::Copy => rule.held.push(envelope.clone()),
                }
            }
        }
        // Without a connection, a message uses no capacity.
        let is_connected = self.is_running(envelope.destination);
        match self.network.fabric.as_mut().filter(|_| is_connected) {
            Some(fabric) => fabric.send_message(self.now, envelope),
            None => self.schedule_arrivals(self.now, envelope),
        }
        self.drain_fabric_outputs();
    }

    pub(super) fn schedule_arrivals(&mut self, send_time: Duration, envelope: Envelope) {
        let arrival = self.network.compute_arrival(&mut self.random, self.now, &envelope);
        let [original, duplicate] = self.network.message_faults.sample_arrivals(&mut self.random, arrival);
        if let Some(time) = duplicate {
            self.scheduler.schedule_event(time, Event::Arrival { send_time, envelope: Box::new(envelope.clone()) });
        }
        match original {
            Some(time) => {
                self.scheduler.schedule_event(time, Event::Arrival { send_time, envelope: Box::new(envelope) })
            }
            None => trace!(self, "lose {envelope}"),
        }
    }

    pub(super) fn handle_arrival(&mut self, send_time: Duration, envelope: Envelope) {
        if let Some(envelope) = self.network.filter_arrival(send_time, envelope) {
            self.deliver_message(envelope);
        }
    }

    pub(super) fn schedule_disconnect(&mut self, destination: Address, peer: Address) {
        let time = self.now + self.network.sample_latency(&mut self.random);
        self.scheduler.schedule_event(time, Event::Disconnect { destination, peer });
    }

    pub(super) fn handle_disconnect(&mut self, destination: Address, peer: Address) {
        if self.is_running(destination) && !self.network.is_link_cut(peer, destination) {
            trace!(self, "disconnect {peer} -> {destination}");
            self.get_process(destination).inputs.push_back(Input::Disconnect(peer));
            self.schedule_batch(destination);
        }
    }
}
