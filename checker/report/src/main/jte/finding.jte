@import io.crashpoint.triage.finding.*
@import io.crashpoint.model.*
@import io.crashpoint.report.*
@import io.crashpoint.report.html.*
@import static io.crashpoint.report.Formats.*
@param CampaignReport report
@param ReportedFinding finding
!{Violation violation = finding.finding().violation();}
!{Cause cause = finding.finding().cause();}
<details class="card finding" id="${finding.getId()}" open="${!report.isMuted(finding)}">
  <summary>@template.badges(report, finding) <a href="#${finding.getId()}" title="Link to this finding"><code>${finding.getId()}</code></a>
    <span class="cause">${cause.title()}</span></summary>
  <dl class="facts">
    <dt>cause</dt><dd>${cause.summary()}</dd>
    <dt>signature</dt><dd><code>${cause.signature()}</code></dd>
    @if(!finding.suspectedLocations().isEmpty())
      <dt>suspect</dt><dd class="suspects">@for(CodeLocation location : finding.suspectedLocations().stream().limit(3).toList())<div><code>${location.formatFrame()}</code></div>@endfor</dd>
    @endif
    @if(!cause.repair().isEmpty())<dt>passes with</dt><dd>${cause.repair()}</dd>@endif
    <dt>violation</dt><dd class="message">${violation.message()}</dd>
    <dt>promise</dt><dd>${violation.rule().getPromise()}</dd>
    <dt>seen in</dt><dd>${formatCount(finding.finding().group().runCount(), "run")} of
      @for(String profile : finding.finding().group().profiles())<span class="profile">${profile}</span> @endfor</dd>
    <dt>symptoms</dt><dd><code>${String.join(", ", finding.finding().group().symptomIds())}</code></dd>
    @if(!finding.finding().scenario().masks().isEmpty())<dt>masks</dt><dd>Without its masks, the run ends at a more frequent finding.</dd>@endif
    <dt>disk model</dt><dd>${finding.evidence().diskModelDescription()}</dd>
    @if(report.findEarlier(finding).isPresent())<dt>rerun</dt><dd>${report.findEarlier(finding).get().detail()}</dd>@endif
    @if(!report.describeMute(finding).isEmpty())<dt>mute</dt><dd>${report.describeMute(finding)}</dd>@endif
  </dl>
  <%-- evidence.jte has escaped its values. --%>
  $unsafe{finding.evidence().html()}
  @if(!report.isMuted(finding))
    <h3>To mute it, add under <code>muted:</code></h3>
    <pre class="mute">${report.formatMute(finding)}</pre>
  @endif
  <h3>Replay, in this output directory or a copy of it</h3>
  <pre class="command">${report.provenance().formatPortableCommand(finding)}</pre>
  <p class="note"><a class="scenario-file" download="${finding.getId()}.yaml" href="data:application/yaml;base64,${HtmlReport.encodeBase64(finding.fileText())}">Download the scenario file</a>
    · Seed <code>${finding.finding().seed()}</code></p>
</details>
