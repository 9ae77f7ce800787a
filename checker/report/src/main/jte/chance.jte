@import io.crashpoint.report.explain.*
@import java.util.List
@param ChanceCurve curve
@param List<TimelineEntry> timeline
@if(!curve.points().isEmpty())
!{long endEvent = Math.max(1, curve.points().get(curve.points().size() - 1).eventNumber());}
!{java.util.function.LongUnaryOperator scaleEvent = event -> 50 + event * 960 / endEvent;}
!{java.util.function.ToLongFunction<FailureRate> scaleRate = rate -> Math.round(170 - 150 * rate.getShare());}
<svg id="chance" viewBox="0 0 1060 205" role="img" aria-label="The chance of the violation after each event">
  @for(int quarter = 0; quarter <= 4; quarter++)
    <line class="grid" x1="50" x2="1010" y1="${170 - 37.5 * quarter}" y2="${170 - 37.5 * quarter}"/>
    <text class="axis" x="42" y="${174 - 37.5 * quarter}" text-anchor="end">${25 * quarter}%</text>
    <text class="axis" x="${50 + 240 * quarter}" y="186" text-anchor="middle">${endEvent * quarter / 4}</text>
  @endfor
  <text class="axis" x="530" y="202" text-anchor="middle">event; the vertical lines are the steps</text>
  @for(TimelineEntry entry : timeline)
    @if(entry.kind() == TimelineEntry.Kind.STEP && entry.eventNumber() <= endEvent)
      <line class="lane" x1="${scaleEvent.applyAsLong(entry.eventNumber())}" x2="${scaleEvent.applyAsLong(entry.eventNumber())}" y1="14" y2="170"><title>${entry.text()}</title></line>
    @endif
  @endfor
  <polyline points="${String.join(" ", curve.points().stream().map(point -> scaleEvent.applyAsLong(point.eventNumber()) + "," + scaleRate.applyAsLong(point.rate())).toList())}"/>
  @for(ChanceCurve.Point point : curve.points())
    <circle r="3.5" cx="${scaleEvent.applyAsLong(point.eventNumber())}" cy="${scaleRate.applyAsLong(point.rate())}"><title>event ${point.eventNumber()}: ${point.rate().formatCounts()}</title></circle>
  @endfor
</svg>
@endif
