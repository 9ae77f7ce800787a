# JUnit passed without the user's workload

- State: fixed
- Found by: an independent model tester
- Test: `ClassPathBundleTest.findsAWorkloadThatOnlyTheLoaderOfTheTestSees`, `CheckedInputsIT.aCopyOfTheLibraryOnTheModulePathIsNotChecked`

## Symptom

With a `module-info.java`, or with `-DforkCount=0`, the campaign ran the built-in key-value store and passed.

## Cause

The bundle came from `java.class.path`, which lacks the module path and Surefire's own class loader.

## Fix

`ClassPaths` lists the entries of the test's loaders and of the module path, for the bundle and for the child JVM. The bundle also
declares each workload that the test's loader finds.

That alone still passed in the modular project. The platform class loader, the parent of every target's loader, delegates the
packages of named modules to the application's loader. The workload was thus loaded outside the sandbox, and `ServiceLoader`
skipped it. A library on the module path would have run unrewritten too. `ApiClassLoader` does not delegate those packages.
