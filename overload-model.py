import sys,random,itertools
SH=[.3,.25,.2,.15,.1]
ORD={0:[[1,2,3,4],[2,1,3,4]],1:[[0,2,3,4],[2,0,4,3]],2:[[0,1,3,4],[1,3,0,4],[3,0,1,4]],3:[[0,1,2,4],[1,2,4,0],[2,4,0,1],[4,0,1,2]],4:[[3,2,1,0]]}
N=48;T=.025
def run(L,cap,v,secs=40):
    # L=1: evenly spread load fills every node; 45% of the work is at every replica
    sh=[[1.]*5 for _ in range(5)];busy=[[0]*5 for _ in range(5)];q=[0.]*5;late=[0]*5;ref=[0.]*5
    hist=[([0.]*5,[0.]*5)]*60; fail=[0]*5;tot=[0]*5;moved=0;prevok=1;wait=0
    for t in range(int(secs/T)):
        off=[0.]*5;f=[0]*5;sent=[[0]*5 for _ in range(5)];mv=0
        for c in range(5):
          for b in range(N):
            h=(b+.5)/N;o=[c]+ORD[c][b%len(ORD[c])];w=SH[c]/N;av=[]
            def ch():
                r=[n for n in o if n not in av]
                return next((n for n in r if h<sh[c][n]),r[0]) if r else None
            while w>1e-6:
                n=ch();off[n]+=w*(1 if n==c else 1.25);sent[c][n]+=w;mv+=w*(n!=c)*(1-ref[n]);w*=ref[n];av.append(n)
                nx=ch()
                free=sum(x<=0 for x in busy[c])>2 or ('B' in v and nx is not None and busy[c][nx]<=0)
                if nx is None or not free: f[c]+=w;break
        ok=1-sum(f);rs=[]
        for n in range(5):
            room=max(.02,(cap[n]-.45*L*prevok)); d=off[n]*L*.55*5
            q[n]=max(0,q[n]+T*(d-room)/room); late[n]=late[n]+T if q[n]>.02 else 0
            r=0
            if late[n]>.6 and q[n]>.2: r=min(.98,(q[n]-.2)*room/T/max(d,1e-9)*.3); q[n]-=r*d*T/room
            rs.append(r)
        ref=rs;prevok=.8*prevok+.2*ok;hist=hist[1:]+[(rs,q[:])]
        for c in range(5):
            for n in range(5):
                r,qq=[x[n] for x in hist[-1-(8 if n==c else 11)]];seen=sent[c][n]>1e-5;busy[c][n]-=T
                shed=seen and r>0
                if shed:busy[c][n]=3
                st=shed and('A' in v or sh[c][n]<1 or sum(x<=0 for x in busy[c])>2)
                slow=seen and qq>.1 and (sh[c][n]<1 or 'E' in v)
                if 'G' in v and n!=c and seen and(shed or qq>(.05 if 'h' in v else .1)): sh[c][n]*=.95 if 'F' in v else .98
                elif 'Q' in v and(st or slow): sh[c][n]*=1-min(.02,.002+.05*r*st)
                elif 'S' in v and(st or slow): sh[c][n]*=.995
                elif 'P' in v and(st or slow): sh[c][n]*=1-min(.02,.004+.05*r*st)
                elif st or slow: sh[c][n]*=.98
                else: sh[c][n]=min(1,sh[c][n]+T/8)
        if t*T>8:
            moved+=mv;wait+=sum(q[n]*off[n] for n in range(5))/sum(off)
            for c in range(5):fail[c]+=f[c];tot[c]+=SH[c]
    n=sum(tot);return f"{100*sum(fail)/n:5.2f}% worst {100*max(a/b for a,b in zip(fail,tot)):4.1f} mv {100*moved/n:2.0f} q{1000*wait/n:3.0f}"
from multiprocessing import Pool
V=['','A','AB','P','AP','AGF','APG','PG']
C=[(L,cap) for cap in([1]*5,[1,1,.45,1,1]) for L in(.75,.82,.9,1.1,2)]
R=Pool(10).starmap(run,[(L,cap,v) for L,cap in C for v in V])
print(' '*10,*[f'{v:29}' for v in V])
for i,(L,cap) in enumerate(C):print(f'{L:4} {cap[2]:4}',*R[i*len(V):(i+1)*len(V)],sep=' | ')
