@import io.crashpoint.triage.finding.*
@import io.crashpoint.model.*
@import io.crashpoint.report.evidence.*
@import io.crashpoint.report.html.*
@import io.crashpoint.scenario.step.Fault
@import io.crashpoint.trace.NodeSet
@import static io.crashpoint.report.Formats.*
@param Evidence evidence
@param Cause cause
!{Violation violation = evidence.getViolation();}
!{VoteComparison votes = VoteComparison.compareVotes(evidence);}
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
