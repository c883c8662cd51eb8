export interface View {
  title: string;
  body: Node;
  /** Of the map that it shows. */
  version?: number;
}

export type Viewer = (params: URLSearchParams) => Promise<View>;
