//! The hooks that cdg adds to the settings of agents.
