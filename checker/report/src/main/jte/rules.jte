@import io.crashpoint.report.CheckCoverage
@import io.crashpoint.simulator.coverage.CoverageTable.Row
@import io.crashpoint.simulator.coverage.CoverageTable.State
@import java.util.List
@import static io.crashpoint.report.Formats.*
@param CheckCoverage coverage
<h2>Rule checks <span class="note">${coverage.listRows(State.COVERED).size()} of ${coverage.rows().size()} covered</span></h2>
<section class="card" id="rule-checks">
  @if(!coverage.listDisabledRules().isEmpty())
    <p><span class="badge incomplete">rules off</span> <code>${String.join(", ", coverage.listDisabledRules())}</code></p>
  @endif
  @for(State state : List.of(State.UNDECLARED, State.NOT_COVERED, State.COVERED))
    !{List<Row> rows = coverage.listRows(state);}
    !{String name = CheckCoverage.formatState(state);}
    @if(!rows.isEmpty())
      <details><summary><span class="badge ${state == State.COVERED ? "ok" : "incomplete"}">${name.replace('-', ' ')}</span>
        ${formatCount(rows.size(), "check")}
        <span class="note">${state == State.UNDECLARED ? "off for this adapter" : state == State.NOT_COVERED ? "on, but never reached" : ""}</span></summary>
        <div class="scroll"><table class="rows">
          <tr><th>applies to</th><th>rules</th><th>${state == State.UNDECLARED ? "needs" : "runs"}</th></tr>
          @for(Row row : rows)
            <tr><td>${row.description()}</td><td><code>${String.join(", ", row.rules())}</code></td>
              <td>${state == State.UNDECLARED ? String.join(", ", row.missingDeclarations()) : formatNumber(row.runCount())}</td></tr>
          @endfor
        </table></div></details>
    @endif
  @endfor
</section>
