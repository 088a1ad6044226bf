#!/usr/bin/env python3
# race.py BINARY K=V,K=V ...   steady-state cores used by thread kind
import sys,os,subprocess as sp,tempfile,time,glob,re,collections
B=os.path.abspath(sys.argv[1]); Q='bench/quillpay'
def sh(c,e): return sp.run(c,shell=True,executable='bash',env=e,capture_output=True,text=True)
def snap(d,pg):
    r={}
    for p in glob.glob('/proc/[0-9]*'):
        try:
            m=re.search(d+'/(oracle|data|coord)',open(p+'/cmdline').read()); role=m[1][0] if m else 'pg' if p==f'/proc/{pg}' else None
            for t in glob.glob(p+'/task/*') if role else []:
                a=list(map(int,open(t+'/schedstat').read().split())); f=open(t+'/stat').read().rsplit(')')[-1].split()
                r[role+'.'+open(t+'/comm').read().strip()[:7],t]=a+[int(f[12])*1e7]
        except OSError: pass
    cpu=list(map(int,open('/proc/stat').read().split()[1:9]))
    ds=max((list(map(int,l.split()[3:])) for l in open('/proc/diskstats')),key=lambda x:x[4])
    return r,cpu,ds,time.time()
for cfg in sys.argv[2:]:
    e=dict(os.environ); e.update(x.split('=',1) for x in cfg.split(',') if '=' in x); g=e.get
    if g('THP'): e['MALLOC_CONF']=e['_RJEM_MALLOC_CONF']='thp:always,metadata_thp:always'
    d=tempfile.mkdtemp(dir=g('DIR')); T=int(g('T',12)); A=g('A','1000000')
    try:
        r=sh(f'{"chrt -b 0" if g("BATCH") else ""} {B} local start --dir {d} --port {g("PORT",23110)} --coordinators 1',e); assert r.returncode==0,r.stderr
        env=f'eval "$({B} local env --dir {d})"; '
        sh(env+f"psql -f {Q}/schema.sql; seq {A} | sed 's/$/\\t1000000000/' | psql -c 'copy accounts from stdin'",e)
        p=sp.Popen(env+f'exec pgbench -n -M prepared --max-tries=100 --random-seed=rand -f {Q}/{g("S","idempotent")}.pgbench -D accounts={A} -c {g("C",1024)} -j {g("J",6)} -T {T} -P 1',shell=True,executable='bash',env=e,stdout=sp.PIPE,stderr=sp.STDOUT,text=True)
        time.sleep(2)
        if g('PIN'):
            hot=[k for k in snap(d,0)[0] if k[0] in('d.core','d.node','c.clients','c.commits')]
            hot.sort(key=lambda k:k[1])
            for i,k in enumerate(hot): os.sched_setaffinity(int(k[1].split('/')[-1]),{1+i%31})
        time.sleep(T-6.3); a=snap(d,p.pid)
        if g('PERF'): sh(f'perf record -o /tmp/cores.perf -F 999 {g("PERF") if g("PERF")!="1" else ""} -p $(pgrep -d, -f "{d}/(oracle|data|coord)") -- sleep 3',e)
        time.sleep(max(0,4-(time.time()-a[3]))); b=snap(d,p.pid); out=p.communicate()[0]; dt=b[3]-a[3]
        pr=re.findall(r'([\d.]+) tps, lat ([\d.]+) ms stddev ([\d.]+)',out)
        k=collections.defaultdict(list)
        for key,v in b[0].items(): k[key[0]].append([(x-y)/dt for x,y in zip(v,a[0].get(key,[0]*4))])
        c=[(x-y)/dt/100 for x,y in zip(b[1],a[1])]; s=[(x-y)/dt for x,y in zip(b[2],a[2])]
        print(f"{cfg}: k/s",*[round(float(x[0])/1000) for x in pr[-6:]],'lat',*(pr[-2][1:] if len(pr)>1 else [out[-300:]]),'conn',*re.findall(r'connection time = (\d+)',out),f'idle {c[3]+c[4]:.1f} irq {c[5]+c[6]:.1f} steal {c[7]:.1f} w/s {s[4]:.0f} {s[7]/max(1,s[4]):.2f}ms MB {s[6]/2048:.0f} fl/s {s[15]:.0f} {s[16]/max(1,s[15]):.2f}ms')
        # kind: cores (busiest) sys wait switches(k/s)
        print(' ',' '.join(f'{n} {sum(x[0] for x in v)/1e9:.1f}({max(x[0] for x in v)/1e7:.0f})s{sum(x[3] for x in v)/1e9:.1f}w{sum(x[1] for x in v)/1e9:.1f}c{sum(x[2] for x in v)/1e3:.0f}' for n,v in sorted(k.items()) if sum(x[0] for x in v)>8e7),flush=True)
    finally: sh(f'{B} local stop --dir {d}; rm -rf {d}',e)
