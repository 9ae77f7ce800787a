package io.crashpoint.report.xml;

import io.crashpoint.model.Verdict;
import io.crashpoint.report.CampaignReport;
import io.crashpoint.report.Check;
import io.crashpoint.report.EarlierFinding;
import io.crashpoint.report.Formats;
import io.crashpoint.report.ReportedFinding;
import io.crashpoint.report.terminal.ViolationText;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import javax.xml.stream.XMLOutputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamWriter;

/** Formats junit.xml: a test case for each check, each finding and each earlier finding. */
public final class JUnitWriter {
  /**
   * {@code outcome} is the name of the child element: failure, error or skipped; empty for a pass.
   * The {@code seconds} of all cases add up to the campaign's elapsed time.
   */
  private record TestCase(
      String className, String name, String outcome, String message, String text, double seconds) {}

  private JUnitWriter() {}

  public static String formatReport(CampaignReport report) {
    List<TestCase> cases = listCases(report);
    StringWriter text = new StringWriter();
    try {
      XMLStreamWriter xml = XMLOutputFactory.newDefaultFactory().createXMLStreamWriter(text);
      xml.writeStartDocument("UTF-8", "1.0");
      xml.writeStartElement("testsuite");
      xml.writeAttribute("name", "crashpoint");
      xml.writeAttribute("tests", String.valueOf(cases.size()));
      xml.writeAttribute("failures", countCases(cases, "failure"));
      xml.writeAttribute("errors", countCases(cases, "error"));
      xml.writeAttribute("skipped", countCases(cases, "skipped"));
      xml.writeAttribute("time", formatSeconds(report.usage().elapsedSeconds()));
      for (TestCase testCase : cases) {
        writeCase(xml, testCase);
      }
      xml.writeEndDocument();
      xml.close();
    } catch (XMLStreamException exception) {
      throw new IllegalStateException("cannot format junit.xml", exception);
    }
    return text + "\n";
  }

  private static List<TestCase> listCases(CampaignReport report) {
    List<TestCase> cases = new ArrayList<>();
    for (ReportedFinding finding : report.findings()) {
      String message =
          report.isMuted(finding)
              ? report.describeMute(finding)
              : finding.finding().violation().message();
      String prefix = report.gate() == null ? "" : report.getStatus(finding).getLabel() + ": ";
      cases.add(
          new TestCase(
              "crashpoint.findings",
              finding.getId(),
              report.isAccepted(finding)
                  ? "skipped"
                  : report.isBlocking(finding) ? "failure" : "error",
              prefix + message,
              cases.size() < ViolationText.MAX_EXPLAINED_COUNT
                  ? ViolationText.formatFinding(report, finding)
                  : ViolationText.formatBriefFinding(report, finding),
              Math.min(
                  finding.shrinkCpuSeconds(),
                  report.usage().elapsedSeconds() / report.findings().size())));
    }
    for (EarlierFinding earlier : report.listAbsentFindings()) {
      cases.add(
          new TestCase(
              "crashpoint.findings",
              earlier.id(),
              switch (earlier.status()) {
                case FIXED -> "";
                case NOT_REPRODUCED -> "skipped";
                default -> report.isMuted(earlier) ? "skipped" : "failure";
              },
              earlier.detail(),
              "",
              0));
    }
    // The first check is that of the runs, so it gets the time that no finding took.
    double remainingSeconds =
        report.usage().elapsedSeconds() - cases.stream().mapToDouble(TestCase::seconds).sum();
    for (Check check : report.checks()) {
      cases.add(
          new TestCase(
              "crashpoint.checks",
              check.name(),
              check.verdict() == Verdict.PASS ? "" : "error",
              check.detail(),
              "",
              remainingSeconds));
      remainingSeconds = 0;
    }
    if (!report.checkCoverage().listDisabledRules().isEmpty()) {
      String message = report.checkCoverage().describeUnchecked().orElseThrow();
      cases.add(new TestCase("crashpoint.checks", "unchecked rules", "skipped", message, "", 0));
    }
    return cases;
  }

  private static void writeCase(XMLStreamWriter xml, TestCase testCase) throws XMLStreamException {
    xml.writeCharacters("\n  ");
    xml.writeStartElement("testcase");
    xml.writeAttribute("classname", testCase.className());
    xml.writeAttribute("name", Formats.replaceControlCharacters(testCase.name()));
    xml.writeAttribute("time", formatSeconds(testCase.seconds()));
    if (!testCase.outcome().isEmpty()) {
      xml.writeStartElement(testCase.outcome());
      xml.writeAttribute("message", Formats.replaceControlCharacters(testCase.message()));
      if (!testCase.outcome().equals("skipped")) {
        xml.writeAttribute("type", testCase.className());
      }
      // GitLab shows only the body.
      xml.writeCharacters(
          Formats.replaceControlCharacters(
              testCase.text().isEmpty() ? testCase.message() : testCase.text()));
      xml.writeEndElement();
    }
    xml.writeEndElement();
  }

  private static String formatSeconds(double seconds) {
    return String.format(Locale.ROOT, "%.3f", Math.max(0, seconds));
  }

  private static String countCases(List<TestCase> cases, String outcome) {
    return String.valueOf(
        cases.stream().filter(testCase -> testCase.outcome().equals(outcome)).count());
  }
}
