@import io.crashpoint.model.*
@import io.crashpoint.report.*
@import io.crashpoint.report.evidence.*
@import io.crashpoint.report.html.SpaceTimeDiagram
@import io.crashpoint.scenario.step.Fault
@import io.crashpoint.trace.NodeSet
@import static io.crashpoint.report.Formats.*
@param CampaignReport report
@param ReportedFinding finding
!{Evidence evidence = finding.evidence();}
!{Violation violation = evidence.getViolation();}
<details class="card finding" id="${finding.getId()}" open="${!report.isMuted(finding)}">
  <summary>@template.badges(report, finding) <code>${finding.getId()}</code>
    <span class="message">${violation.message()}</span></summary>
  <dl class="facts">
    <dt>promise</dt><dd>${violation.rule().getPromise()}</dd>
    <dt>seen in</dt><dd>${formatCount(finding.finding().group().runCount(), "run")} of
      @for(String profile : finding.finding().group().profiles())<span class="profile">${profile}</span> @endfor</dd>
    <dt>disk model</dt><dd>${evidence.describeDiskModel()}</dd>
    @if(report.findEarlier(finding).isPresent())<dt>rerun</dt><dd>${report.findEarlier(finding).get().detail()}</dd>@endif
    @if(!report.describeMute(finding).isEmpty())<dt>mute</dt><dd>${report.describeMute(finding)}</dd>@endif
  </dl>
  @template.diagram(SpaceTimeDiagram.createDiagram(evidence))
  <div class="columns">
    <div>
      <h3>Node ${NodeSet.formatNode(violation.node())}: expected and actual</h3>
      <table class="rows answers">
        <tr><th></th><th></th><th>expected</th><th>actual</th></tr>
        @template.answer("data", violation.data(), violation.expectedData(), violation.actualData())
        @template.answer("voters", violation.voters(), violation.expectedVoters(), violation.actualVoters())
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
  <h3>Replay</h3>
  <pre class="command">${finding.replayCommand()}</pre>
  <p class="note">Seed <code>${finding.finding().seed()}</code></p>
</details>
