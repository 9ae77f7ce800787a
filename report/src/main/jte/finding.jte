@import io.crashpoint.triage.finding.*
@import io.crashpoint.model.*
@import io.crashpoint.report.*
@import io.crashpoint.report.evidence.*
@import io.crashpoint.report.html.*
@import io.crashpoint.scenario.step.Fault
@import io.crashpoint.trace.NodeSet
@import static io.crashpoint.report.Formats.*
@param CampaignReport report
@param ReportedFinding finding
!{Evidence evidence = finding.evidence();}
!{Violation violation = evidence.getViolation();}
!{Cause cause = finding.finding().cause();}
!{VoteComparison votes = VoteComparison.compareVotes(evidence);}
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
    @if(!evidence.scenario().masks().isEmpty())<dt>masks</dt><dd>Without its masks, the run ends at a more frequent finding.</dd>@endif
    <dt>disk model</dt><dd>${evidence.describeDiskModel()}</dd>
    @if(report.findEarlier(finding).isPresent())<dt>rerun</dt><dd>${report.findEarlier(finding).get().detail()}</dd>@endif
    @if(!report.describeMute(finding).isEmpty())<dt>mute</dt><dd>${report.describeMute(finding)}</dd>@endif
  </dl>
  @template.diagram(evidence)
  <div class="columns">
    <div>
      <h3>Node ${NodeSet.formatNode(violation.node())}: expected and actual</h3>
      <table class="rows answers">
        <tr><th></th><th></th><th>expected</th><th>actual</th></tr>
        @template.answer("data", violation.data(), violation.expectedData(), violation.actualData())
        @template.answer("voters", violation.voters(), violation.expectedVoters(), violation.actualVoters())
        @if(votes != null)@template.answer("vote", votes.answer(), votes.before(), votes.recovered())@endif
      </table>
      @if(!evidence.violationFrames().isEmpty())
        <h3>Where the rule was broken</h3>
        @template.frames(evidence.violationFrames())
      @endif
      @if(evidence.faults().isEmpty() && evidence.lastCall() != null)
        <h3>No crash is needed. The node's last storage call</h3>
        <code>${evidence.lastCall().formatCall()}</code>
        @template.frames(evidence.lastCall().frames())
      @endif
      @for(Cause.Stack stack : cause.stacks())
        <details class="stack"><summary>Stack: ${stack.label()}</summary>
          <div class="frames">@for(CodeLocation frame : stack.frames())<div>at ${frame.formatFrame()}</div>@endfor</div></details>
      @endfor
      @if(!evidence.log().listLastLines(violation.node(), 1).isEmpty())
        <details class="stack"><summary>The node's last log lines</summary>
          <div class="frames">@for(String line : evidence.log().listLastLines(violation.node(), 20))<div>${line}</div>@endfor</div></details>
      @endif
    </div>
    <div>
      <h3>Shrunk scenario</h3>
      <ol class="steps">@for(String step : evidence.formatSteps())<li><code>${step}</code></li>@endfor</ol>
      @for(Fault fault : evidence.scenario().faults())
        <p class="note">Fault on ${NodeSet.formatNode(fault.address().node())} at <code>${fault.address().formatCall()}</code></p>
      @endfor
    </div>
  </div>
  @for(FaultEvidence fault : evidence.selectFaults(3))
    @template.fault(fault)
  @endfor
  @if(evidence.faultCount() > 3)<p class="note">The scenario file lists ${formatCount(evidence.faultCount() - 3, "further fault")}.</p>@endif
  @if(!report.isMuted(finding))
    <h3>To mute it, add under <code>muted:</code></h3>
    <pre class="mute">${report.formatMute(finding)}</pre>
  @endif
  <h3>Replay, in this output directory or a copy of it</h3>
  <pre class="command">${report.provenance().formatPortableCommand(finding)}</pre>
  <p class="note"><a class="scenario-file" download="${finding.getId()}.yaml" href="data:application/yaml;base64,${HtmlReport.encodeBase64(finding.fileText())}">Download the scenario file</a>
    · Seed <code>${finding.finding().seed()}</code></p>
</details>
