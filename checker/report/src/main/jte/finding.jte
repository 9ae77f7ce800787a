@import io.crashpoint.triage.finding.*
@import io.crashpoint.model.*
@import io.crashpoint.report.html.*
@param FindingPage page
!{Finding finding = page.finding();}
!{Violation violation = page.evidence().getViolation();}
!{Cause cause = finding.cause();}
!{String id = finding.group().id();}
<!DOCTYPE html>
<html lang="en">
@template.head(id)
<body>
<p class="context"><a href="../report.html#${id}">All findings of this campaign</a></p>
<main class="card finding">
  @template.severity(page.finding().group().getSeverity()) <code>${id}</code>
  <h1 class="cause">${cause.title()}</h1>
  <dl class="facts">
    <dt>cause</dt><dd>${cause.summary()}</dd>
    <dt>signature</dt><dd><code>${cause.signature()}</code></dd>
    @if(!page.suspectedLocations().isEmpty())
      <dt>suspect</dt><dd class="suspects">@for(CodeLocation location : page.suspectedLocations().stream().limit(3).toList())<div><code>${location.formatFrame()}</code></div>@endfor</dd>
    @endif
    @if(!cause.repair().isEmpty())<dt>passes with</dt><dd>${cause.repair()}</dd>@endif
    <dt>violation</dt><dd class="message">${violation.message()}</dd>
    <dt>promise</dt><dd>${violation.rule().getPromise()}</dd>
    @if(!finding.scenario().masks().isEmpty())<dt>masks</dt><dd>Without its masks, the run ends at a more frequent finding.</dd>@endif
    <dt>disk model</dt><dd>${page.evidence().describeDiskModel()}</dd>
  </dl>
  @template.evidence(page.evidence(), cause)
  <h3>To mute it, add under <code>muted:</code></h3>
  <pre class="mute">${page.muteElement()}</pre>
  <h3>Replay, in the output directory or a copy of it</h3>
  <pre class="command">${page.replayCommand()}</pre>
  <h3>To learn what it needs and what led to it</h3>
  <pre class="explain">${io.crashpoint.report.ReplayCommands.formatExplainCommand(page.replayCommand())}</pre>
  <p class="note"><a class="scenario-file" download="${id}.yaml" href="data:application/yaml;base64,${HtmlReport.encodeBase64(page.fileText())}">Download the scenario file</a>
    · Seed <code>${finding.seed()}</code></p>
</main>
</body>
</html>
