# A target's use of XML changed the URLs of the whole JVM

- State: fixed
- Found by: an independent model tester
- Test: `JdkLeakTest.urlsOutsideATargetKeepTheirMeaning`

## Symptom

Once a target had used an XML parser, other code in that JVM, such as a JUnit test, could not open a `file` URL whose path ends with a space or begins with two slashes.
`file://localhost/a` differed from `file:/a`, and two `ftp` URLs with different users were equal.

## Cause

[`XmlReferenceHandler`](xml-include-reads-the-real-disk.md) parsed the text of each URL again for the JDK's handler, and compared URLs by the default rules.

## Fix

It passes the caller's URL to the JDK's handler, for comparisons too. JDK 25 still checks a host's characters when parsing only with its own handler.
