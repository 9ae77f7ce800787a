@import io.crashpoint.model.NodeView
@import io.crashpoint.report.evidence.*
@import io.crashpoint.report.html.*
@import io.crashpoint.trace.*
@import java.util.List
@import static io.crashpoint.report.Formats.*
@param FaultEvidence fault
!{List<TracedCall> calls = fault.precedingCalls();}
!{NodeView view = fault.viewBefore();}
!{RecoveredState state = fault.recovered();}
<div class="columns fault">
  <div>
    <h3>Storage calls around the ${fault.describeKind()}</h3>
    <ol class="calls">
      @for(int index = 0; index < calls.size(); index++)
        <li><details open="${index == calls.size() - 1}"><summary><code>${calls.get(index).formatCall()}</code></summary>
          @template.frames(calls.get(index).frames())</details></li>
      @endfor
      <li class="injection">${fault.formatFault()}</li>
      @if(fault.faultedCall() != null)
        <li class="omitted"><details open><summary><code>${fault.faultedCall().formatCall()}</code>
          <span class="note">${fault.describeCallOutcome()}</span></summary>
          @template.frames(fault.faultedCall().frames())</details></li>
      @endif
      @for(TracedCall call : fault.followingCalls())
        <li><details open><summary><code>${call.formatCall()}</code></summary>
          @template.frames(call.frames())</details></li>
      @endfor
    </ol>
    @for(TracedCall write : fault.unsyncedWrites())
      <h3>Written and not synced</h3>
      <code>${write.formatCall()}</code>
      @template.frames(write.frames())
    @endfor
  </div>
  <div>
    @if(fault.isCrash())
      <h3>Disk before and after, in bytes</h3>
      <div class="scroll"><table class="rows files">
        <tr><th>file</th><th class="number">before</th><th class="number">unsynced</th><th class="number">after</th></tr>
        @for(FaultEvidence.FileChange file : fault.compareFiles())
          <tr class="${file.isResized() ? "changed" : "same"}"><td><code>${file.path()}</code></td>
            <td class="number">${file.before() == null ? "absent" : formatNumber(file.before().size())}</td>
            <td class="number">${file.before() == null || file.before().unsyncedBytes() == 0 ? "" : formatNumber(file.before().unsyncedBytes())}</td>
            <td class="number">${file.after() == null ? "absent" : formatNumber(file.after().size())}</td></tr>
        @endfor
      </table></div>
      @for(String loss : fault.describeLoss())<p class="loss">Lost: <code>${loss}</code></p>@endfor
      @if(fault.describeLoss().isEmpty())<p class="note">The crash lost nothing that had been written.</p>@endif
    @endif
    @if(view != null && state != null)
      <h3>State before and recovered</h3>
      <table class="rows">
        <tr><th></th><th>before</th><th>recovered</th></tr>
        <tr><th>vote</th>
          <td>${VoteComparison.formatVote(view.term(), view.votedFor())}</td>
          <td>${VoteComparison.formatVote(state.term(), state.votedFor())}</td></tr>
        <tr><th>snapshot</th><td>${view.snapshotIndex() == 0 ? "none" : "index " + view.snapshotIndex()}${view.installing() ? "; installing another" : ""}</td>
          <td>${state.snapshot() == null ? "none" : "index " + state.snapshot().index() + " (term " + state.snapshot().term() + "), voters " + state.snapshot().configuration()}</td></tr>
        <tr><th>last index</th><td>${view.lastIndex()} (term ${view.lastTerm()}), durable ${view.durableIndex()}, acknowledged ${view.acknowledgedIndex()}</td><td>${state.lastIndex()} (term ${state.lastTerm()})</td></tr>
        <tr><th>voters</th><td>${view.configuration().toString()}</td><td>${state.configuration().toString()}</td></tr>
      </table>
      !{LogComparison logs = LogComparison.compareLogs(view, state);}
      @if(!logs.before().isEmpty())
        <div class="scroll"><table class="log">
          @for(int row = 0; row < 2; row++)
            <tr><th>${row == 0 ? "before" : "recovered"}</th>
              @for(int index = 0; index < logs.before().size(); index++)
                <td class="${(row == 0 ? logs.before() : logs.after()).get(index)}">${logs.firstIndex() + index}</td>
              @endfor
            </tr>
          @endfor
        </table></div>
        <p class="legend"><i class="covered"></i>in the snapshot <i class="durable"></i>durable entry <i class="volatile"></i>not yet durable <i class="missing"></i>missing</p>
      @endif
    @endif
  </div>
</div>
