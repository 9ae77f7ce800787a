@import io.crashpoint.report.html.SpaceTimeDiagram
@import io.crashpoint.report.html.SpaceTimeDiagram.*
@import io.crashpoint.report.html.UndrawnFaults
@param io.crashpoint.report.evidence.Evidence evidence
!{SpaceTimeDiagram diagram = SpaceTimeDiagram.createDiagram(evidence);}
<div class="diagram">
<svg class="names" width="34" height="${diagram.getHeight()}" aria-hidden="true">
  <text class="axis" x="4" y="18">step</text>
  @for(Lane lane : diagram.getLanes())<text class="node" x="10" y="${lane.y() + 5}">${lane.name()}</text>@endfor
</svg>
<div class="timeline" tabindex="0">
<svg width="${diagram.getWidth()}" height="${diagram.getHeight()}" role="img" aria-label="Space-time diagram of the shrunk run">
  @for(Tick tick : diagram.getStepTicks())
    <line class="grid" x1="${tick.x()}" x2="${tick.x()}" y1="24" y2="${diagram.getHeight() - 20}"/>
    <circle class="step" cx="${tick.x()}" cy="14" r="9"/><text class="axis" x="${tick.x()}" y="18" text-anchor="middle">${tick.text()}</text>
  @endfor
  @for(Tick tick : diagram.getTimeTicks())
    <text class="axis" x="${tick.x()}" y="${diagram.getHeight() - 6}" text-anchor="middle">${tick.text()}</text>
  @endfor
  @for(Lane lane : diagram.getLanes())
    <line class="lane" x1="${SpaceTimeDiagram.LEFT}" x2="${diagram.getWidth()}" y1="${lane.y()}" y2="${lane.y()}"/>
  @endfor
  @for(Band band : diagram.getBands())
    <rect class="band-${band.style()}" x="${band.x()}" y="${band.y() - 7}" width="${band.width()}" height="14" rx="3"><title>${band.style()}</title></rect>
  @endfor
  @for(Arrow arrow : diagram.getArrows())
    <g class="${arrow.style()}"><title>${arrow.title()}</title>
      <line x1="${arrow.x1()}" y1="${arrow.y1()}" x2="${arrow.x2()}" y2="${arrow.y2()}"/><circle cx="${arrow.x2()}" cy="${arrow.y2()}" r="1.8"/></g>
  @endfor
  @for(Marker marker : diagram.getMarkers())
    <g class="marker-${marker.style()}" transform="translate(${marker.x()} ${marker.y()})"><title>${marker.title()}</title>
      @if(marker.style().equals("crash"))<path d="M-7 -7L7 7M7 -7L-7 7"/>
      @elseif(marker.style().equals("violation"))<circle r="9"/><text class="sign" y="4.5">!</text>
      @elseif(marker.style().equals("write") || marker.style().equals("sync"))<rect x="-1.5" y="3" width="3" height="9"/>
      @elseif(marker.style().equals("claim"))<path d="M0 -3.5L3.5 0L0 3.5L-3.5 0Z"/>
      @else<circle r="${marker.text().isEmpty() ? 2 : 4}"/>@endif
      @if(!marker.text().isEmpty())<text class="label" y="${marker.textY() - marker.y()}">${marker.text()}</text>@endif
    </g>
  @endfor
</svg>
</div>
</div>
<p class="legend"><i class="band-leader"></i>leader <i class="band-installing"></i>installing <i class="band-down"></i>down
  <i class="band-recovering"></i>recovering <i class="line vote"></i>vote <i class="line append"></i>replication <i class="line chunk"></i>snapshot transfer
  <i class="tick marker-write"></i>write <i class="tick marker-sync"></i>sync <i class="diamond marker-claim"></i>durability claim
  <span>Hover for details. Idle time is compressed.</span></p>
<p class="legend undrawn">Not drawn: ${String.join("; ", UndrawnFaults.describeFaults(evidence, diagram))}.</p>
