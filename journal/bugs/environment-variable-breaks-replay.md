# A finding that depends on an environment variable does not replay without it

- State: fixed
- Found by: an independent model tester
- Test: `EnvironmentTest`

## Symptom

A workload skips its sync if a variable is set. Its finding does not replay in a shell without that variable.
After an unrelated change of the jar, the replay passes, and a baseline calls the finding `fixed`.

## Cause

`System.getenv` is neither redirected nor recorded.

## Fix

A target sees only the variables that a jar in `adapter/` declares in `environment.properties`. A read of an undeclared variable that is
set on the host is an escape, which names the variable and not its value. Variables that describe the host, such as `PATH`, are silently unset.

| Option | Result |
|---|---|
| An empty environment | It silently checks another configuration than the user's |
| An escape for every read | It refuses each library that reads a harmless variable |
| Record the values in the finding | It stores secrets, and a worker has other values than the submitter |
| A map in the campaign's configuration | A static initializer reads a variable once for all runs, and one loaded build serves many configurations |
| A resource of the adapter's jars | Chosen. The build id covers it, and it reaches workers and saved builds with the jars |

On a fleet, the submitter's variables are not examined: the target runs only on workers, as before. A target that iterates over
`System.getenv()` sees the declared variables without an escape.
