// The server's queries, as defined in src/query. Offsets count Unicode scalar values.

export type Version = string[];
export type Certainty = "exact" | "inferred" | "unknown";
export type List<Item> = { items: Item[]; has_more: boolean };
export type TextRange = { offset: number; length: number };
export type Authorship = { author: string; relayed_by?: string; restored_by?: string };
export type FileEntry = { file: string; path: string; mode: string; blob: string | null };
export type Delta = { delta: string; authorship: Authorship; time: number | null; branch: string };
export type Marker = Delta & {
  kind: "fork" | "merge";
  source_branch: string | null /** For a merge, the version after its own writes. */;
  version: Version;
};
/** A message and its parents. The omitted ones precede the last. */
export type Chain = { messages: Message[]; omitted_count: number };
export type Cause = Delta & { certainty: Certainty; chain: Chain; candidates: Message[] };
export type IndexedCause = Omit<Cause, "branch"> & { thread: string };

/** The optional fields are absent until the transcript has arrived. */
export interface Message {
  message: string;
  role: string;
  parent: string | null;
  authorship: Authorship;
  text?: string;
  time?: number;
  byte_count?: number;
  is_truncated?: boolean;
}

export interface MessagePage {
  messages: Message[];
  ancestors: Message[];
  has_earlier: boolean;
  has_later: boolean;
}

export interface Trace {
  file: string;
  character: string;
  state: "visible" | "deleted" | "unwritten" | "elsewhere";
  offset: number | null;
  origin: {
    thread: string;
    delta: string;
    authorship: Authorship;
    certainty: Certainty;
    cause: Cause | null;
  };
  moved_by: Cause | null;
  /** For a whole line: its last change, if that only deleted text. */
  shortened_by: Cause | null;
  /** They replace `origin`. Several fit equally well. */
  indexed_causes: IndexedCause[];
  warning: string | null;
}

export interface Change {
  version: Version;
  certainty?: Certainty;
  old: FileEntry | null;
  new: FileEntry | null;
  lines: [sign: " " | "+" | "-", number: number, text: string][];
  is_truncated: boolean;
  /** The line of the first change in the displayed version. */
  current_line: number | null;
}

export interface FileComment {
  comment: string;
  file: string | null;
  path: string;
  line: number | null;
  text: string;
  authorship: Authorship;
  quote: string;
  is_deleted: boolean;
}

export interface Conflict {
  kind: string;
  path: string;
  line: number | null;
  base: string | null;
  merged: string | null;
  sides: { cause: Cause; action: string; line: number | null; text: string | null }[];
}

export interface Hold {
  id: string;
  author: string;
  paths: string[];
  reason: string | null;
  /** It accepts the hold. */
  command: string;
  changes: Change[];
}

export interface Status {
  head: Version;
  branches: string[];
  delta_count: number;
  redaction_count: number;
  pending_transcript_bytes: number;
  sync_error: string | null;
}

/** The thread and the branch of the working directory that a local viewer serves. */
export type Checkout = {
  thread: string;
  branch: string;
  /** Set while git has checked out something that no branch of the thread has yet. */
  unrecorded_head: string | null;
};

export interface FileResult {
  kind: "text" | "binary" | "missing" | "removed";
  /** Whether another file has the path of this removed one. */
  is_path_reused?: boolean;
  /** The version before the removal of this file. */
  last_version?: Version | null;
  /** Whether this file is a restored or equal copy of the requested one, which is removed. */
  is_continuation?: boolean;
  path: string;
  file?: string;
  text?: string;
  splices?: [offset: number, deleteCount: number, text: string][];
}

export interface IndexAnswer {
  titles: [thread: string, title: string][];
  prompts: (Authorship & { thread: string; message: string; text: string; time: number })[];
  warning: string | null;
}

export interface Results {
  get_status: Status;
  find_branch: string;
  list_files: List<FileEntry> & {
    removed: { file: string; path: string; last_version: Version }[];
  };
  read_file: FileResult;
  trace_range: Trace;
  trace_character: Trace;
  get_cause: Cause;
  list_messages: MessagePage;
  get_message: Message;
  get_chain: Chain;
  list_changes: List<Change>;
  list_changed_ranges: TextRange[];
  list_annotated_ranges: {
    comments: (TextRange & { author: string; text: string })[];
    conflicts: TextRange[];
  };
  list_comments: List<FileComment>;
  list_conflicts: List<Conflict>;
  list_holds: List<Hold> & { count: number };
  get_history_step: { index: number; step_count: number; step: Delta | null; is_held: boolean };
  list_markers: List<Marker>;
}

/** The inputs that fix every result. A version changes only by redactions and arriving transcripts. */
export type Scope = {
  thread: string;
  version: Version;
  redactionCount: number;
  hasTranscripts: boolean;
};
