@import io.crashpoint.model.Answer
@import static io.crashpoint.scenario.setting.ValueType.formatName
@param String name
@param Answer answer
@param String expected
@param String actual
<tr><th>${name}</th><td><span class="badge ${formatName(answer)}">${formatName(answer)}</span></td>
  @if(expected.isEmpty() && actual.isEmpty())
    <td colspan="2" class="note">not compared by this rule</td>
  @else
    <td>${expected}</td><td class="${formatName(answer)}-value">${actual}</td>
  @endif
</tr>
