@import io.crashpoint.report.evidence.SourceLine
@import java.util.List
@param List<SourceLine> frames
<div class="frames">
  @for(SourceLine line : frames)
    <div>at ${line.frame()}</div>
    @if(!line.code().isEmpty())<div class="source">${line.code()}</div>@endif
  @endfor
</div>
