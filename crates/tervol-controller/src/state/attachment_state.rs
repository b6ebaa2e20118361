//! A volume is in one [`AttachmentState`], and only a [`Transition`] changes it. A standby exists only during a handoff, and the
//! processes of an attachment lose the right to write when it ends.
//!
//! A record stores the state in the four fields that replicas, gateways and release 0.3.1 read. Only this module changes them, once a record exists.

use tervol_protocol::{Attachment, GatewayId};

use super::VolumeRecord;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum AttachmentState<'a> {
    Free,
    /// Only `gateway` may attach, and it has no attachment.
    Reserved {
        gateway: &'a str,
    },
    /// Without a `reservation`, the end of `holder` frees the volume.
    Held {
        holder: Attachment,
        reservation: Option<&'a str>,
    },
    /// `holder` and `reservation` are those of the source. An attachment of `destination` becomes `standby`.
    Handoff {
        holder: Option<Attachment>,
        reservation: Option<&'a str>,
        destination: &'a str,
        standby: Option<Attachment>,
    },
}

#[derive(Clone, Copy, Debug)]
pub(super) enum Transition<'a> {
    /// Replaces the standby if the gateway is a handoff's destination, and otherwise the holder.
    Attach(Attachment),
    /// Has no effect unless the attachment is the holder or the standby.
    Detach(Attachment),
    /// Ends the holder's attachment, whichever it is.
    DetachHolder,
    SetReservation(Option<&'a str>),
    StartHandoff {
        destination: &'a str,
    },
    CancelHandoff,
    /// The destination replaces the source. `holder` is its standby under a new generation.
    CompleteHandoff {
        holder: Option<Attachment>,
        is_reserved: bool,
    },
    /// Ends every attachment, reservation and handoff, except those of `kept_id`.
    Revoke {
        kept_id: Option<GatewayId>,
    },
}

impl<'a> AttachmentState<'a> {
    fn build_without_handoff(holder: Option<Attachment>, reservation: Option<&'a str>) -> Self {
        match (holder, reservation) {
            (None, None) => Self::Free,
            (None, Some(gateway)) => Self::Reserved { gateway },
            (Some(holder), reservation) => Self::Held { holder, reservation },
        }
    }

    /// Keeps any handoff.
    fn replace_source(self, holder: Option<Attachment>, reservation: Option<&'a str>) -> Self {
        match self {
            Self::Handoff { destination, standby, .. } => Self::Handoff { holder, reservation, destination, standby },
            _ => Self::build_without_handoff(holder, reservation),
        }
    }

    fn find_holder(self) -> Option<Attachment> {
        match self {
            Self::Free | Self::Reserved { .. } => None,
            Self::Held { holder, .. } => Some(holder),
            Self::Handoff { holder, .. } => holder,
        }
    }

    pub fn find_reservation(self) -> Option<&'a str> {
        match self {
            Self::Free => None,
            Self::Reserved { gateway } => Some(gateway),
            Self::Held { reservation, .. } | Self::Handoff { reservation, .. } => reservation,
        }
    }

    pub fn find_destination(self) -> Option<&'a str> {
        if let Self::Handoff { destination, .. } = self { Some(destination) } else { None }
    }

    fn find_standby(self) -> Option<Attachment> {
        if let Self::Handoff { standby, .. } = self { standby } else { None }
    }

    fn apply_transition(self, transition: Transition<'a>) -> Self {
        let (holder, reservation) = (self.find_holder(), self.find_reservation());
        match (self, transition) {
            (Self::Handoff { destination, .. }, Transition::Attach(attachment))
                if attachment.gateway_id == GatewayId::from_name(destination) =>
            {
                Self::Handoff { holder, reservation, destination, standby: Some(attachment) }
            }
            (_, Transition::Attach(attachment)) => self.replace_source(Some(attachment), reservation),
            (Self::Handoff { destination, standby, .. }, Transition::Detach(attachment))
                if standby == Some(attachment) =>
            {
                Self::Handoff { holder, reservation, destination, standby: None }
            }
            (_, Transition::Detach(attachment)) => {
                self.replace_source(holder.filter(|holder| *holder != attachment), reservation)
            }
            (_, Transition::DetachHolder) => self.replace_source(None, reservation),
            (_, Transition::SetReservation(reservation)) => self.replace_source(holder, reservation),
            (_, Transition::StartHandoff { destination }) => {
                Self::Handoff { holder, reservation, destination, standby: self.find_standby() }
            }
            (_, Transition::CancelHandoff) => Self::build_without_handoff(holder, reservation),
            (Self::Handoff { destination, .. }, Transition::CompleteHandoff { holder, is_reserved }) => {
                Self::build_without_handoff(holder, is_reserved.then_some(destination))
            }
            (_, Transition::CompleteHandoff { .. }) => self,
            (_, Transition::Revoke { kept_id }) => {
                let is_kept = |gateway: &&str| Some(GatewayId::from_name(gateway)) == kept_id;
                let holder = holder.filter(|holder| Some(holder.gateway_id) == kept_id);
                match self.find_destination().filter(is_kept) {
                    Some(_) => self.replace_source(holder, reservation.filter(is_kept)),
                    None => Self::build_without_handoff(holder, reservation.filter(is_kept)),
                }
            }
        }
    }
}

impl VolumeRecord {
    pub(crate) fn get_attachment_state(&self) -> AttachmentState<'_> {
        let (holder, reservation) = (self.config.attachment, self.reserved_gateway.as_deref());
        match self.handoff_gateway.as_deref() {
            Some(destination) => {
                AttachmentState::Handoff { holder, reservation, destination, standby: self.config.standby }
            }
            None => AttachmentState::build_without_handoff(holder, reservation),
        }
    }

    pub(crate) fn find_reserved_gateway(&self) -> Option<&str> {
        self.get_attachment_state().find_reservation()
    }

    pub(crate) fn find_handoff_gateway(&self) -> Option<&str> {
        self.get_attachment_state().find_destination()
    }

    pub(super) fn change_attachment(&mut self, transition: Transition) {
        let state = self.get_attachment_state().apply_transition(transition);
        let (holder, standby) = (state.find_holder(), state.find_standby());
        (self.reserved_gateway, self.handoff_gateway) =
            (state.find_reservation().map(str::to_owned), state.find_destination().map(str::to_owned));
        let config = &mut self.config;
        let slots = [
            (&mut config.attachment, holder, &mut config.writer),
            (&mut config.standby, standby, &mut config.standby_writer),
        ];
        for (stored, attachment, writer) in slots {
            if std::mem::replace(stored, attachment).is_some() && attachment.is_none() {
                writer.processes.clear();
            }
        }
    }
}
