//! State of an earlier release that must keep its effect after an upgrade.
