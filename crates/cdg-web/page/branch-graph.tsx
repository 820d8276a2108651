// The forks and merges of the thread, newest first, with one lane for each branch.

import type { Marker } from "./api";
import { formatAuthorship, formatTime, joinDetails, Link, PagedList, useLimit } from "./components";
import { useQuery } from "./loader";

/** The lanes of one marker, and the lanes that continue to the rows above and below it. */
type GraphRow = { lane: number; sourceLane: number | null; above: number[]; below: number[] };

const PAGE_SIZE = 100;
const ROW_HEIGHT_PX = 44;
const MAX_LANE_WIDTH_PX = 18;
const MAX_GRAPH_WIDTH_PX = 180;
const LANE_COLOR_COUNT = 5;

/** Gives each branch a lane from its newest marker down to its fork. */
function assignLanes(markers: Marker[]): { rows: GraphRow[]; laneCount: number } {
  const branches: (string | null)[] = ["main"];
  const listUsedLanes = () => branches.flatMap((branch, lane) => (branch === null ? [] : lane));
  const allocateLane = (branch: string) => {
    const lane =
      [branches.indexOf(branch), branches.indexOf(null)].find((lane) => lane >= 0) ??
      branches.length;
    branches[lane] = branch;
    return lane;
  };
  const rows = markers.map((marker) => {
    const above = listUsedLanes();
    const lane = allocateLane(marker.branch);
    const sourceLane = marker.source_branch === null ? null : allocateLane(marker.source_branch);
    if (marker.kind === "fork") branches[lane] = null;
    return { lane, sourceLane, above, below: listUsedLanes() };
  });
  return { rows, laneCount: branches.length };
}

function RowGraph({
  row: { lane, sourceLane, above, below },
  kind,
  laneCount,
}: {
  row: GraphRow;
  kind: Marker["kind"];
  laneCount: number;
}) {
  const laneWidth = Math.min(MAX_LANE_WIDTH_PX, MAX_GRAPH_WIDTH_PX / laneCount);
  const getX = (lane: number) => MAX_LANE_WIDTH_PX / 2 + lane * laneWidth;
  const getClass = (lane: number) => `lane-${lane % LANE_COLOR_COUNT}`;
  const [middle, bottom] = [ROW_HEIGHT_PX / 2, ROW_HEIGHT_PX];
  return (
    <svg width={getX(laneCount)} height={bottom} aria-hidden="true">
      {above.map((other) => (
        <path
          key={other}
          class={getClass(other)}
          d={`M${getX(other)} 0V${below.includes(other) ? bottom : middle}`}
        />
      ))}
      {below.includes(lane) && (
        <path class={getClass(lane)} d={`M${getX(lane)} ${middle}V${bottom}`} />
      )}
      {sourceLane !== null && (
        <path
          class={getClass(kind === "fork" ? lane : sourceLane)}
          d={`M${getX(lane)} ${middle}Q${getX(sourceLane)} ${middle} ${getX(sourceLane)} ${bottom}`}
        />
      )}
      <circle class={getClass(lane)} cx={getX(lane)} cy={middle} r={4} />
    </svg>
  );
}

export function BranchGraph({ thread, deltaCount }: { thread: string; deltaCount: number }) {
  const [limit, raiseLimit] = useLimit(PAGE_SIZE);
  const result = useQuery("list_markers", {}, { thread, deltaCount, limit });
  const { rows, laneCount } = assignLanes(result.value?.items ?? []);
  return (
    <div id="branches" class="panel">
      <PagedList result={result} emptyText="No forks or merges" onMore={raiseLimit}>
        {({ kind, delta, version, branch, source_branch, authorship, time }, index) => {
          const title =
            kind === "merge" ? `Merge ${source_branch} into ${branch}` : `Fork ${branch}`;
          return (
            <Link
              key={delta}
              class="marker"
              to={{ branch, version: version.join("."), offset: undefined }}
            >
              <RowGraph row={rows[index]} kind={kind} laneCount={laneCount} />
              <div class="single-line" title={title}>
                {title}
                <div class="muted single-line">
                  {joinDetails(formatAuthorship(authorship), formatTime(time))}
                </div>
              </div>
            </Link>
          );
        }}
      </PagedList>
    </div>
  );
}
