//! Runs seeds of the simulator: `run_seeds FIRST END [SCENARIO]`, or `run_seeds SEED log [SCENARIO] [TRACED_NODE]`.
//!
//! `SCENARIO` is a name, or `random`. `RAYON_NUM_THREADS` limits the number of threads.

use tilbury_simulation::{EventLog, NamedScenario, Scenario, run_scenario, run_seeds};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [first_seed, mode, options @ ..] = &arguments[..] else { return Err("expected at least two arguments".into()) };
    let name = options.first().filter(|name| *name != "random");
    let named = name.map(|name| NamedScenario::find(name).ok_or("the scenario is unknown")).transpose()?;
    let build_scenario = |seed| named.map_or_else(|| Scenario::generate(seed), |named| named.build(seed));
    if mode == "log" {
        let (scenario, traced_node) =
            (build_scenario(first_seed.parse()?), options.get(1).map(|it| it.parse()).transpose()?);
        println!("{scenario:?}");
        println!(
            "{}",
            run_scenario(&scenario, Some(EventLog { traced_node, write_line: &mut |it| println!("{it}") }))
                .map_err(|it| it.to_string())?
        );
        return Ok(());
    }
    let (report, failures) = run_seeds(first_seed.parse()?..mode.parse()?, 0, build_scenario, |it| println!("{it}"))?;
    println!("{report}");
    if failures.is_empty() { Ok(()) } else { Err(format!("{} seeds failed", failures.len()).into()) }
}
