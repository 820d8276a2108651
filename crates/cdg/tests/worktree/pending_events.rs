//! Prompts and running calls survive faults, limits, and changes of the thread or directory.
