# Do the claim levels agree?

A lower claim level may answer "unknown", but never "correct" where `LOG` answers "incorrect".

Two runs at different levels have different traces, so their answers cannot be paired. `LevelComparison` therefore runs a scenario once, at `LOG`,
and gives each lower level the events that `ReducedClaimsTarget` would report. Every level then judges the same recoveries: those of the run, and one for each class of loss at each mutating call.
`ClaimLevelAgreementIT` does that for four mutants.
