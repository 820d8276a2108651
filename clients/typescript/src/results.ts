/** An opaque ID, which is equal on every replica. */
export type DeltaId = string;
export type Version = DeltaId[];
export type Role = "user" | "assistant" | "tool" | "system";
export type Certainty = "exact" | "inferred" | "unknown";
/** `utf16` counts as JavaScript's strings do, and `scalar` counts code points. */
export type Unit = "utf16" | "utf8" | "scalar";
export type Until = "files" | "complete";
export type Splice = [offset: number, deleteCount: number, text: string];

export interface Authorship {
  author: string;
  relayed_by?: string;
  restored_by?: string;
}

export interface Range {
  offset: number;
  length: number;
}

export interface Message extends Authorship {
  message: DeltaId;
  role: Role;
  text: string;
  parent: DeltaId | null;
  /** In Unix milliseconds. */
  time: number;
}

export interface Cause {
  delta: DeltaId;
  message: DeltaId;
  certainty: Certainty;
}

export interface BlameSpan extends Range, Cause {
  origin?: Cause & { is_foreign: boolean };
}

export interface ChangeSpan extends Range {
  path: string;
}

export interface Comment extends Range, Authorship {
  comment: DeltaId;
  path: string;
  text: string;
  deleted_text?: string;
}

export interface ConflictSide extends Authorship {
  delta: DeltaId;
  message: DeltaId;
  branch: string;
  line: number | null;
  text: string | null;
}

export interface Conflict extends Partial<Range> {
  kind: "overlap" | "rename" | "path_collision" | "edit_remove" | "binary";
  path: string;
  messages: DeltaId[];
  details?: {
    line: number | null;
    base: string | null;
    merged: string | null;
    sides: ConflictSide[];
  };
}

export interface SyncReport {
  uploaded_count: number;
  downloaded_count: number;
  bytes_sent: number;
  bytes_received: number;
  is_erasure_pending: boolean;
}

export interface HeadViewStatus {
  is_available: boolean;
  used_file_count: number;
  unconfirmed_file_count: number;
  has_mismatch: boolean;
}

export interface Status {
  branch: string;
  version: Version;
  delta_count: number;
  unacknowledged_count: number;
  pending_transcript_bytes: number;
  connected: boolean;
  sync_error: string | null;
  hash_mismatch_count: number;
  head_view?: HeadViewStatus;
}

export interface FileChange {
  path: string;
  old_path: string | null;
  removed: boolean;
  binary?: boolean;
  splices: Splice[];
}

export interface VersionChange {
  branch: string;
  version: Version;
  previous_version: Version;
  redacted: boolean;
  files: FileChange[];
}
