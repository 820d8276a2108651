//! Runs one search and prints its outcome. Exits with 1 on a violation.

use std::process::ExitCode;

use cdg_quorum_model::{
    Mutation, Outcome, find_case, list_cases, search_exhaustively, search_randomly,
};
use clap::Parser;
use clap::builder::PossibleValuesParser;

#[derive(Parser)]
#[command(about)]
struct Arguments {
    #[arg(value_parser = PossibleValuesParser::new(list_cases().iter().map(|case| case.name)))]
    case: String,
    /// Remove this rule of the protocol
    #[arg(long)]
    mutation: Option<Mutation>,
    /// The number of campaigns [default: that of the case]
    #[arg(long)]
    elections: Option<u8>,
    /// Continue past states in which no node can win an election
    #[arg(long)]
    ignore_electability: bool,
    /// Take random walks from this seed, instead of visiting every state
    #[arg(long)]
    seed: Option<u64>,
    /// Stop after this many states
    #[arg(long, default_value_t = 100_000_000)]
    max_states: usize,
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let mut case = find_case(&arguments.case).expect("the parser accepts only known names");
    case.mutation = arguments.mutation;
    case.requires_electable_node = !arguments.ignore_electability;
    case.max_election_count = arguments.elections.unwrap_or(case.max_election_count);
    let outcome = match arguments.seed {
        Some(seed) => search_randomly(&case, seed, arguments.max_states),
        None => search_exhaustively(&case, arguments.max_states),
    };
    println!("{outcome:#?}");
    match outcome {
        Outcome::Violated { .. } => ExitCode::FAILURE,
        Outcome::Complete { .. } | Outcome::Incomplete { .. } => ExitCode::SUCCESS,
    }
}
