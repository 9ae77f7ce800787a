@import io.crashpoint.task.history.*
@param FindingHistory finding
@param java.util.List<Night> nights
<details class="history">
<summary>First seen on ${finding.first().formatDate()}, in build <code>${finding.first().build()}</code></summary>
<div class="scroll"><table>
<tr>@for(Night night : nights)<th title="build ${night.build()}, ${night.runCount()} runs">${night.date().isEmpty() ? "earlier" : night.date()}</th>@endfor</tr>
<tr>@for(Night night : nights)<td>${finding.formatRate(night)}</td>@endfor</tr>
</table></div>
@if(!finding.facts().profiles().isEmpty())<div>Profiles of all nights: ${String.join(", ", finding.facts().profiles())}</div>@endif
</details>
